package collection

import "github.com/regrid/regrid/internal/op"

// Command is one of Valkey's, on a collection.
type Command struct {
	Name string
	// Arity counts the name and the key too. A negative one is a minimum.
	Arity  int
	Traits Traits
	// options are those that the name implies.
	options options
	// parse, unless nil, reads the arguments that Valkey checks before the key's type.
	parse func(*request) error
	run   func(*Collection) error
}

// Traits are what others must know of a command.
type Traits uint8

// The traits.
const (
	Writes Traits = 1 << iota
	// Grows marks a write that can add data.
	Grows
	// Reveals marks a write whose reply shows members or values.
	Reveals
	// Ranges marks a command whose work or reply can be far larger than its arguments.
	Ranges
	// Draws marks a read whose reply is drawn at random.
	Draws

	adds = Writes | Grows
	pops = Writes | Reveals | Ranges
)

// Commands has each type's. Operations name them by their place, so add new ones at the end.
var Commands = [...][]Command{
	op.Hash: {
		{"hset", -4, adds, 0, pairsFor("hset"), (*Collection).hset},
		{"hmset", -4, adds, saysOK, pairsFor("hmset"), (*Collection).hset},
		{"hsetnx", 4, adds, ifAbsent, nil, (*Collection).hset},
		{"hincrby", 4, adds | Reveals, 0, parseStep, (*Collection).hincrby},
		{"hincrbyfloat", 4, adds | Reveals | Ranges, 0, parseFloatStep, (*Collection).hincrbyfloat},
		{"hdel", -3, Writes, 0, nil, (*Collection).removeEach},
		{"hget", 3, Ranges, 0, nil, (*Collection).values},
		{"hmget", -3, Ranges, listed, nil, (*Collection).values},
		{"hexists", 3, 0, 0, nil, (*Collection).contains},
		{"hstrlen", 3, 0, 0, nil, (*Collection).hstrlen},
		{"hlen", 2, 0, 0, nil, (*Collection).card},
		{"hgetall", 2, Ranges, withValues, nil, (*Collection).whole},
		{"hkeys", 2, Ranges, 0, nil, (*Collection).whole},
		{"hvals", 2, Ranges, withValues | noMembers, nil, (*Collection).whole},
		{"hrandfield", -2, Ranges | Draws, 0, parseDraw, (*Collection).randomMembers},
		{"hscan", -3, Ranges, withValues, parseCursor, (*Collection).scan},
	},
	op.PlainSet: {
		{"sadd", -3, adds, 0, nil, (*Collection).sadd},
		{"srem", -3, Writes, 0, nil, (*Collection).removeEach},
		{"spop", -2, pops, 0, parsePop, (*Collection).spop},
		{"sismember", 3, 0, 0, nil, (*Collection).contains},
		{"smismember", -3, 0, listed, nil, (*Collection).contains},
		{"scard", 2, 0, 0, nil, (*Collection).card},
		{"smembers", 2, Ranges, 0, nil, (*Collection).whole},
		{"srandmember", -2, Ranges | Draws, 0, parseDraw, (*Collection).randomMembers},
		{"sscan", -3, Ranges, 0, parseCursor, (*Collection).scan},
	},
	op.SortedSet: {
		{"zadd", -4, adds, 0, parseScores, (*Collection).zadd},
		{"zincrby", 4, adds | Reveals, increments, parseScores, (*Collection).zadd},
		{"zrem", -3, Writes, 0, nil, (*Collection).removeEach},
		{"zremrangebyrank", 4, Writes | Ranges, 0, parseBounds, (*Collection).zremrange},
		{"zremrangebyscore", 4, Writes | Ranges, byScore, parseBounds, (*Collection).zremrange},
		{"zremrangebylex", 4, Writes | Ranges, byMember, parseBounds, (*Collection).zremrange},
		{"zpopmin", -2, pops, withValues, parsePop, (*Collection).zpop},
		{"zpopmax", -2, pops, withValues | backward, parsePop, (*Collection).zpop},
		{"zscore", 3, 0, 0, nil, (*Collection).values},
		{"zmscore", -3, 0, listed, nil, (*Collection).values},
		{"zcard", 2, 0, 0, nil, (*Collection).card},
		{"zcount", 4, 0, byScore, parseBounds, (*Collection).zcount},
		{"zlexcount", 4, 0, byMember, parseBounds, (*Collection).zcount},
		{"zrank", -3, 0, 0, rankOptionFor("zrank"), (*Collection).zrank},
		{"zrevrank", -3, 0, backward, rankOptionFor("zrevrank"), (*Collection).zrank},
		{"zrange", -4, Ranges, choosesOrder, parseRange, (*Collection).ranged},
		{"zrevrange", -4, Ranges, backward, parseRange, (*Collection).ranged},
		{"zrangebyscore", -4, Ranges, byScore, parseRange, (*Collection).ranged},
		{"zrevrangebyscore", -4, Ranges, byScore | backward, parseRange, (*Collection).ranged},
		{"zrangebylex", -4, Ranges, byMember, parseRange, (*Collection).ranged},
		{"zrevrangebylex", -4, Ranges, byMember | backward, parseRange, (*Collection).ranged},
		{"zrandmember", -2, Ranges | Draws, 0, parseDraw, (*Collection).randomMembers},
		{"zscan", -3, Ranges, withValues | scoresAsText, parseCursor, (*Collection).scan},
	},
	op.List: {
		{"lpush", -3, adds, 0, nil, (*Collection).push},
		{"rpush", -3, adds, backward, nil, (*Collection).push},
		{"lpushx", -3, adds, ifPresent, nil, (*Collection).push},
		{"rpushx", -3, adds, ifPresent | backward, nil, (*Collection).push},
		{"lpop", -2, pops, 0, popCountFor("lpop"), (*Collection).lpop},
		{"rpop", -2, pops, backward, popCountFor("rpop"), (*Collection).lpop},
		{"lset", 4, adds, 0, nil, (*Collection).lset},
		{"lrem", 4, Writes | Ranges, 0, parseRemoval, (*Collection).lrem},
		{"ltrim", 4, Writes | Ranges, 0, parseBounds, (*Collection).ltrim},
		{"llen", 2, 0, 0, nil, (*Collection).card},
		{"lindex", 3, Ranges, 0, nil, (*Collection).lindex},
		{"lrange", 4, Ranges, 0, parseRange, (*Collection).ranged},
		{"lpos", -3, Ranges, 0, parseSearch, (*Collection).lpos},
	},
}

// CommandOf returns the command of an op.Collect, or nil.
func CommandOf(o *op.Op) *Command {
	if list := Commands[o.Type]; uint64(o.Number) < uint64(len(list)) {
		return &list[o.Number]
	}
	return nil
}

// takes is about the arguments after the key.
func (c *Command) takes(args int) bool { return args+2 == c.Arity || c.Arity < 0 && args+2 >= -c.Arity }

// RevealsWith reports whether a write's reply shows members or values, given the arguments after the key.
func (c *Command) RevealsWith(args [][]byte) bool {
	if c.Name == "zadd" {
		given, _ := scoreOptions(args)
		return given.has(increments | countsChanges)
	}
	return c.Traits&Reveals != 0
}

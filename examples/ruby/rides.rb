# Counts ten rides with redis-rb through `regrid agent`, each exactly once, whichever nodes fail.
#
#   ruby rides.rb [HOST:PORT]
require_relative "../../clients/ruby/regrid_redis"

redis = Regrid::Redis.new(url: "redis://#{ARGV.fetch(0, "127.0.0.1:6379")}")

# Outlasts an outage that leaves the outcome unknown. After NOTAPPLIED, which has no id, it writes anew.
#: (Redis, String, String?) -> Integer
def increment(redis, key, id = nil)
  id ? redis.call("REG.RESOLVE", key, id) : redis.incr(key)
rescue Redis::CommandError => e
  raise unless e.message.start_with?("UNKNOWN ", "NOTAPPLIED ")

  id = e.message[/ id=(\S+)/, 1]
  retry
end

10.times { puts increment(redis, "example:rides") }

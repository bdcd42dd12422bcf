package front

import (
	"iter"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/front/builtin"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/script"
)

// Clients match on Valkey's texts.
const (
	errNoKeyRight     = builtin.ErrNoKeyRight
	errNoChannelRight = "NOPERM No permissions to access a channel"
)

// execRight is needed for ONCE id EXEC too.
var execRight = acl.Named("exec")

// asker is whose commands are being run. It says what they may do, and knows nothing of where their replies go.
type asker struct {
	server *Server
	// user is nil until the client has logged in.
	user    *acl.User
	scripts *command.Scripts
}

// setUser takes nil for a client that is logged out.
func (a *asker) setUser(user *acl.User) {
	if a.user = user; user != nil {
		a.scripts = a.server.scripts.Of(user.Name())
	}
}

// userName is empty until the client has logged in.
func (a *asker) userName() string {
	if a.user == nil {
		return ""
	}
	return a.user.Name()
}

// restrain keeps an operation that has just been parsed to the keys that it names, unless the user may write all.
func (a *asker) restrain(parsed *command.Parsed) {
	if !a.user.MayWriteAll() {
		op.Restrain(parsed.Op)
	}
}

// lacksRight says which right to a command or to its keys the user lacks, if any.
func (a *asker) lacksRight(parsed *command.Parsed) (refusal string) {
	switch {
	case !a.user.MayRun(parsed.Right):
		return a.denial(parsed.Right)
	case !a.user.MayUse(parsed.Key, parsed.Access):
		return errNoKeyRight
	case parsed.Several && !a.mayUseEach(op.OtherKeys(parsed.Op), parsed.OthersAccess):
		return errNoKeyRight
	case parsed.Right.Publishes() && !a.user.Reach().MayPublish(parsed.Right, parsed.Key):
		return errNoChannelRight
	case a.user.ListsScripts() && !a.mayRunScript(parsed.Op):
		return "NOPERM this script is not among those that are listed for the user"
	case parsed.NeedsAdmin && !a.user.MayRun(acl.Admin):
		return "NOPERM only an admin can restore so high a version"
	}
	return ""
}

// mayRunScript is true of an operation that is none.
func (a *asker) mayRunScript(encoded []byte) bool {
	var o op.Op
	switch o.Decode(encoded); o.Code {
	case op.Eval:
		return a.user.MayRunScript(script.DigestOf(o.Value))
	case op.Recall:
		return a.user.MayRunScript(command.DigestNamed(o.Value))
	default:
		return true
	}
}

// unfit says why a command that is sound and within the user's rights may not start, if it may not.
func (a *asker) unfit(parsed *command.Parsed) (refusal string) {
	switch oldest := a.oldestOwner(); {
	case oldest == 0: // It could wait for the map, and then reach an owner for which it is not signed.
		return errClusterDown
	case !parsed.HasID && op.CodeOf(parsed.Op) == op.Recall:
		return command.ErrNoScript.Error()
	case oldest < release.V8 && op.IsChained(parsed.Op):
		return errNoChainsYet
	case oldest < release.V8 && parsed.Blocks:
		return errNoPopsYet
	case oldest < release.V8 && parsed.HasNewStep:
		return errNoSuchStepYet
	case a.server.config.RequireIDs && parsed.Write && !parsed.HasID && !parsed.Repeatable:
		return errNeedsID
	}
	return ""
}

func (a *asker) denial(right acl.Command) string { return builtin.Denial(a.user, right) }

func (a *asker) mayUseEach(keys iter.Seq[[]byte], access acl.Access) bool {
	for key := range keys {
		if !a.user.MayUse(key, access) {
			return false
		}
	}
	return true
}

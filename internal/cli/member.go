package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

type memberCmd struct {
	List     memberListCmd     `cmd:"" help:"List the servers."`
	Add      memberAddCmd      `cmd:"" help:"Add a server. It votes once it has caught up and has the events."`
	Remove   memberRemoveCmd   `cmd:"" help:"Remove a server."`
	Replace  memberReplaceCmd  `cmd:"" help:"Add a server, wait until it votes and has the events, then remove another."`
	Transfer memberTransferCmd `cmd:"" help:"Make a server the leader."`
	Vouch    memberVouchCmd    `cmd:"" help:"Recover without what an unsure server's disk may have lost. This ends every lease, and can lose confirmed events."`
}

func (memberCmd) Help() string {
	return `A new server starts with 'driftproof server' on an empty folder, never with 'driftproof found'. A server that lost its disk needs none of this: start it again, and it catches up.

Examples:

    driftproof member add 4=db4:7450,db4:7400
    driftproof member replace 2 4=db4:7450,db4:7400
    driftproof member transfer 3`
}

type memberListCmd struct{ format }

func (c memberListCmd) Run(a *app) error {
	status, err := a.status(false)
	if err != nil {
		return err
	}
	return list(a.out, c.format, memberHeader, status.Members, viewMember)
}

type memberAddCmd struct {
	anyZoneFlag
	Member memberSpec `arg:"" help:"The new server, as ID=PEER_ADDR,DOOR_ADDR."`
}

func (c memberAddCmd) Run(a *app) error { return c.add(a, 0) }

func (c memberAddCmd) add(a *app, replaces uint64) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		err := c.admin(client).AddMemberFor(ctx, replaces, driftproof.Member{ID: c.Member.id, PeerAddr: c.Member.peer, DoorAddr: c.Member.door})
		if err == nil {
			a.out.printf("Added server %d. It votes once it runs, has caught up and has copied the events.\n", c.Member.id)
		}
		return err
	})
}

type memberID struct {
	ID uint64 `arg:"" help:"The server's id."`
}

// act does something to the server, and then says so.
func (m memberID) act(a *app, admin func(*driftproof.Client) driftproof.Admin, action func(driftproof.Admin, context.Context, uint64) error, done string) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		if _, err := findMember(ctx, client, m.ID); err != nil {
			return err
		}
		err := action(admin(client), ctx, m.ID)
		if err == nil {
			a.out.printf("Server %d %s.\n", m.ID, done)
		}
		return err
	})
}

func findMember(ctx context.Context, client *driftproof.Client, id uint64) (driftproof.MemberStatus, error) {
	status, err := client.Admin().Status(ctx)
	if err != nil {
		return driftproof.MemberStatus{}, err
	}
	i := slices.IndexFunc(status.Members, func(m driftproof.MemberStatus) bool { return m.ID == id })
	if i < 0 {
		return driftproof.MemberStatus{}, fmt.Errorf("server %d: %w among the members; see `driftproof member list`", id, driftproof.ErrNotFound)
	}
	return status.Members[i], nil
}

type memberRemoveCmd struct {
	memberID
	anyZoneFlag
}

func (c memberRemoveCmd) Run(a *app) error {
	err := c.act(a, c.admin, driftproof.Admin.RemoveMember, removed)
	if errors.Is(err, driftproof.ErrNotFound) {
		// An interrupted removal may have left the list before it was safe to stop the server.
		if err = c.remove(a); err == nil {
			a.out.printf("Server %d was not found among the members, and no set needs it. If it was removed earlier, it can be stopped.\n", c.ID)
		}
	}
	return err
}

const removed = "is no longer a member, and can be stopped"

// remove also succeeds for a server that is no member, once the others can do without it.
func (c memberRemoveCmd) remove(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		return c.admin(client).RemoveMember(ctx, c.ID)
	})
}

type memberTransferCmd struct{ memberID }

func (c memberTransferCmd) Run(a *app) error {
	return c.act(a, (*driftproof.Client).Admin, driftproof.Admin.TransferLeadership, "is the leader")
}

type memberReplaceCmd struct {
	anyZoneFlag
	Old uint64     `arg:"" help:"The id of the server that goes."`
	New memberSpec `arg:"" help:"The new server, as ID=PEER_ADDR,DOOR_ADDR."`
}

func (memberReplaceCmd) Help() string {
	return "It waits for as long as catching up takes. If it is interrupted, run it again."
}

func (c memberReplaceCmd) Run(a *app) error {
	if c.Old == c.New.id {
		return &exitError{exitUsage, fmt.Errorf("the new server needs an id of its own, not %d", c.Old)}
	}
	if err := a.call(func(ctx context.Context, client *driftproof.Client) error {
		_, err := findMember(ctx, client, c.Old)
		if errors.Is(err, driftproof.ErrNotFound) {
			// An earlier run may have come as far as the removal.
			if m, _ := findMember(ctx, client, c.New.id); m.ID == c.New.id && !m.Learner {
				return nil
			}
		}
		return err
	}); err != nil {
		return err
	}
	// The zones are checked before anything is copied.
	status, err := a.status(false)
	if err != nil {
		return err
	}
	if onlyShrinks(status, c.Old, c.New.id) {
		return fmt.Errorf("server %d votes already, so this would only remove a server: name a new one, or run `driftproof member remove %d`", c.New.id, c.Old)
	}
	if err := (memberAddCmd{c.anyZoneFlag, c.New}).add(a, c.Old); err != nil {
		return err
	}
	if err := a.withClient(func(client *driftproof.Client) error {
		for clock.Sleep(a.ctx, a.clock, 4*statusEvery) == nil {
			// An error may be a failover, or a door that has yet to hear of the new server.
			if status, err := client.Admin().Status(a.ctx); err == nil && (isWholeServer(status, c.New.id) || replacesDead(status, c.Old, c.New.id)) {
				return nil
			}
		}
		return fmt.Errorf("%w before server %d had caught up; server %d is still a member", errInterrupted, c.New.id, c.Old)
	}); err != nil {
		return err
	}
	if err := (memberRemoveCmd{memberID{c.Old}, c.anyZoneFlag}).remove(a); err != nil {
		return err
	}
	a.out.printf("Server %d %s.\n", c.Old, removed)
	return nil
}

// onlyShrinks reports whether both servers vote, though no replacement was interrupted. That would have left an even number of voters.
func onlyShrinks(status driftproof.Status, old, id uint64) bool {
	var voters []uint64
	for _, m := range status.Members {
		if !m.Learner {
			voters = append(voters, m.ID)
		}
	}
	return len(voters)%2 == 1 && slices.Contains(voters, old) && slices.Contains(voters, id)
}

// isWholeServer reports whether a server votes and has copied the events.
// While it is still joining a set, it may have yet to find that it cannot reach the archive.
func isWholeServer(status driftproof.Status, id uint64) bool {
	votes := slices.ContainsFunc(status.Members, func(m driftproof.MemberStatus) bool {
		return m.ID == id && !m.Learner && m.Problem == "" && (m.Role == "follower" || m.Role == "leader")
	})
	return votes && len(status.Sets) > 0 && nodeOf(status.Sets[0], id) != nil && !slices.ContainsFunc(status.Sets, func(set driftproof.StorageSet) bool {
		own := nodeOf(set, id)
		return own != nil && (lacksCopy(*own) || own.Role == pb.NodeJoining && set.State != driftproof.SetRemoving)
	})
}

// replacesDead reports whether a server that votes, and so has copied the events, takes the place of one that does not answer.
// A problem of the new one, such as an archive that is down, is then no reason to keep a voter that only raises the quorum.
// The removal itself says whether the old one's disk is still needed.
func replacesDead(status driftproof.Status, old, id uint64) bool {
	is := func(id uint64, roles ...string) bool {
		return slices.ContainsFunc(status.Members, func(m driftproof.MemberStatus) bool {
			return m.ID == id && !m.Learner && slices.Contains(roles, m.Role)
		})
	}
	return is(old, "unreachable") && is(id, "follower", "leader")
}

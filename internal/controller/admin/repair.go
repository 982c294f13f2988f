package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/lostlogs"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/damage"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// The endpoints of `fleet repair`.
const (
	SurveyDamage Endpoint[Ref, DamageSurvey]     = "/v1/repair/survey"
	GetLoss      Endpoint[RangeRef, damage.Loss] = "/v1/repair/loss"
	GiveUpLog    Endpoint[LogRef, None]          = "/v1/repair/log"
	// HoldMail comes before QueueLettersAgain, and that before the repair of a range.
	HoldMail          Endpoint[RangeRef, damage.MailHold] = "/v1/repair/hold-mail"
	QueueLettersAgain Endpoint[LostLetters, None]         = "/v1/repair/letters"

	repairRangePath = "/v1/repair/range"
)

// parallelSurveys is how many nodes are asked at once.
const parallelSurveys = 32

// DamageSurvey has all the damage that a fleet's nodes have met.
type DamageSurvey struct {
	ID string `json:"id"`
	// Ranges have a node, and a damaged pack.
	Ranges []keyspace.Range `json:"ranges,omitempty"`
	Logs   []lostlogs.Log   `json:"logs,omitempty"`
	// Beyond has the ranges that no repair can open.
	Beyond cellops.Damaged `json:"beyond,omitempty"`
}

// RangeRef names a range of one fleet.
type RangeRef struct {
	Ref
	Pin
	Range keyspace.Range `json:"range"`
}

// LogRef names the log of a node that is lost.
type LogRef struct {
	Ref
	Pin
	Node string `json:"node"`
}

func (l LogRef) detail() string { return "the log of " + l.Node }

type rangeRepair struct {
	RangeRef
	terms damage.Terms
}

func (r rangeRepair) detail() string { return "range " + r.Range.String() }

// Repair gives up what a range has lost, and returns that. fill writes a backup's cells of the range as a stream of parcels, again if need be.
func (t Transfer) Repair(ctx context.Context, span keyspace.Range, terms damage.Terms, fill func(io.Writer) error) (loss damage.Loss, _ error) {
	terms.AsOf = t.asOf
	body := func(w io.Writer) error {
		if err := terms.WriteSetbacks(w); err != nil {
			return err
		}
		return fill(w)
	}
	var progress headway
	err := t.client.do(ctx, func(ctx context.Context, addr string) error {
		answer, err := t.upload(ctx, addr, repairRangePath, terms.Query(), span, &progress, body)
		if err != nil {
			return err
		}
		defer answer.Close()
		return json.NewDecoder(answer).Decode(&loss)
	})
	return loss, asSplit(err)
}

func (s *server) mountRepair() {
	serve(s, SurveyDamage, looks(Admin), s.surveyDamage)
	serve(s, GetLoss, looks(Admin), func(ctx context.Context, r RangeRef) (loss damage.Loss, _ error) {
		err := s.atRange(ctx, r.Fleet, r.Pin, r.Range, func(ctx context.Context, n cellops.Node) (err error) {
			loss, err = damage.LossOf(ctx, n, r.Range)
			return err
		})
		return loss, err
	})
	serve(s, HoldMail, looks(Admin), func(ctx context.Context, r RangeRef) (held damage.MailHold, _ error) {
		err := s.atRange(ctx, r.Fleet, r.Pin, r.Range, func(ctx context.Context, n cellops.Node) (err error) {
			held, err = rpc.Call[damage.MailHold](ctx, n.Client, n.Addr, damage.HoldMailPath, r.Range)
			return err
		})
		return held, err
	})
	serve(s, QueueLettersAgain, acts(Admin, "fleet repair"), s.queueLettersAgain)
	serveStream(s, compareLettersPath, touches(Admin, "fleet letters"), s.compareLetters)
	serve(s, GiveUpLog, acts(Admin, "fleet repair"), s.giveUpLog)
	parse := func(r *http.Request) rangeRepair {
		span, terms := damage.ParseTerms(r.URL.Query())
		return rangeRepair{RangeRef{Ref{r.URL.Query().Get("fleet")}, Pin{r.URL.Query().Get("id")}, span}, terms}
	}
	serveExchange(s, repairRangePath, acts(Admin, "fleet repair"), cellsPatience, parse, func(ctx context.Context, r rangeRepair, body io.Reader, w io.Writer) error {
		return s.atRange(ctx, r.Fleet, r.Pin, r.Range, func(ctx context.Context, n cellops.Node) error {
			answer, err := damage.Repair(ctx, n, r.Range, r.terms, body)
			if err != nil {
				return err
			}
			defer answer.Close()
			_, err = io.Copy(w, answer)
			return err
		})
	})
}

// repairable returns a fleet that can be repaired, with its holders and the logs that it has lost.
func (s *server) repairable(ctx context.Context, name string) (survey DamageSurvey, holders map[keyspace.Range]lease.Node, _ error) {
	f, err := s.fleetWithCells(ctx, name)
	if err != nil {
		return survey, nil, err
	} else if f.Parent != "" {
		return survey, nil, invalid("a preview cannot be repaired: delete it, and create it again")
	}
	holders, err = s.Controller.Holders(ctx, name)
	stranded, partial := errors.AsType[cellops.Damaged](err)
	if err != nil && !partial {
		return survey, nil, err
	}
	if outdated, err := s.Controller.Outdated(name); err != nil {
		return survey, nil, err
	} else if outdated {
		return survey, nil, fleet.ConflictError(name + " runs a program of an earlier Sluice, which cannot repair: rebuild the app, and deploy it")
	}
	if survey.ID = f.ID; partial {
		survey.Logs, survey.Beyond, err = lostlogs.Stranding(ctx, s.dataOf(f.ID), stranded)
	} else {
		survey.Logs, err = lostlogs.Unneeded(ctx, s.dataOf(f.ID))
	}
	return survey, holders, err
}

// dataOf is for a fleet that is no preview.
func (s *server) dataOf(id string) record.Store {
	return cluster.DataOf(s.store, id, bucket.Trusted)
}

func (s *server) surveyDamage(ctx context.Context, r Ref) (DamageSurvey, error) {
	survey, holders, err := s.repairable(ctx, r.Fleet)
	if err != nil {
		return survey, err
	}
	client, err := s.transferClient(ctx, r.Fleet, Pin{survey.ID})
	if err != nil {
		return survey, err
	}
	nodes := map[string]lease.Node{}
	for _, n := range holders {
		nodes[n.Name] = n
	}
	var mu sync.Mutex
	damaged := map[keyspace.Range]bool{}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(parallelSurveys)
	for _, n := range nodes {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, cellsPatience)
			defer cancel()
			ranges, err := damage.Ranges(ctx, cellops.Node{Client: client, Addr: n.Addr})
			mu.Lock()
			defer mu.Unlock()
			for _, span := range ranges {
				damaged[span] = true
			}
			return fromNode(n.Name, err)
		})
	}
	err = calls.Wait()
	survey.Ranges = slices.Sorted(maps.Keys(damaged))
	return survey, err
}

// giveUpLog does nothing unless the log is still damaged.
func (s *server) giveUpLog(ctx context.Context, l LogRef) (None, error) {
	// This comes first. A node whose first report follows the survey may hold ranges that the survey calls stranded.
	reporting, unknown := s.Controller.Reporting(l.Fleet)
	survey, _, err := s.repairable(ctx, l.Fleet)
	if err = cmp.Or(err, unknown); err == nil {
		err = s.checkPin(l, l.Fleet)
	}
	if at := slices.IndexFunc(survey.Logs, func(lost lostlogs.Log) bool { return lost.Node == l.Node }); err == nil && at >= 0 {
		err = lostlogs.GiveUp(ctx, s.dataOf(survey.ID), survey.Logs[at], reporting, s.now())
	}
	return None{}, err
}

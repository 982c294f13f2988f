package clinic

import (
	"context"
	"net/http"
	"net/url"
	"sync"

	"sluice.dev/sluice/internal/bench/corpus/sets"
	"sluice.dev/sluice/internal/bench/corpus/sets/web"
)

type record struct{ ID string }

type listing struct {
	Items []record
	Next  string
}

func play(ctx context.Context, traffic sets.Traffic) sets.Report {
	var tokens sync.Map // Staff stay signed in between most visits.
	return traffic.Play(ctx, func(v *sets.Visit) {
		login := sets.Pick(v, "desk", "desk", "desk", sets.Pick(v, clinicians...))
		borrowed, device := v.Chance(10), [2]string{v.Cell, login}
		if token, ok := tokens.Load(device); ok && !borrowed && v.Chance(85) {
			v.SignIn(token.(string))
		} else {
			if v.Chance(15) {
				v.Do(http.MethodPost, "/sessions", web.Row{"login": login, "password": "a slip of the hand"}, nil, 401)
			}
			token := signIn(v, login)
			if token == "" {
				return
			}
			if !borrowed {
				tokens.Store(device, token)
			}
		}
		switch n := v.IntN(100); {
		case n < 30:
			consult(v)
		case n < 60:
			book(v, find(v))
		case n < 75:
			book(v, register(v, person(v)))
		default:
			browse(v)
		}
		if borrowed {
			v.Do(http.MethodDelete, "/sessions/current", nil, nil, 204)
		}
	})
}

func signIn(v *sets.Visit, login string) string {
	var session struct{ Token string }
	v.Do(http.MethodPost, "/sessions", web.Row{"login": login, "password": account(login, "")["password"]}, &session, 201)
	v.SignIn(session.Token)
	return session.Token
}

func register(v *sets.Visit, patient web.Row) (id string) {
	var made record
	v.Do(http.MethodPost, "/patients", patient, &made, 201)
	return made.ID
}

// find returns a patient's id, or nothing. A manager may remove that patient at any time, so later requests may get 404.
func find(v *sets.Visit) (id string) {
	var found listing
	if v.Get("/patients/search?q="+url.QueryEscape(sets.Pick(v, surnames...)), &found); len(found.Items) == 0 {
		return ""
	}
	return sets.Pick(v, found.Items...).ID
}

func consult(v *sets.Visit) {
	id := find(v)
	if id == "" || !v.Get("/patients/"+id, nil, 200, 404) {
		return
	}
	if v.Chance(50) {
		v.Get("/patients/"+id+"/cover", nil, 200, 404)
	}
	if v.Chance(50) {
		text := sets.Pick(v, "Feels better.", "Blood pressure 130/85, review in a month.", "Asked for a repeat prescription.")
		v.Do(http.MethodPost, "/patients/"+id+"/notes", web.Row{"text": text}, nil, 201, 404)
	}
	if v.Chance(30) {
		v.Do(http.MethodPatch, "/patients/"+id, details(v, 50), nil, 200, 404)
	}
}

func book(v *sets.Visit, patient string) {
	if patient == "" {
		return
	}
	// Busy practices book further ahead, as their first days fill up.
	clinician, ahead := sets.Pick(v, clinicians...), 3+v.IntN(3)
	var free struct{ Minutes []int }
	for v.Get("/slots?clinician="+clinician+"&day="+day(ahead), &free) && len(free.Minutes) == 0 {
		ahead += 1 + v.IntN(ahead)
	}
	if len(free.Minutes) == 0 {
		return
	}
	booking := web.Row{"clinician": clinician, "day": day(ahead), "minute": sets.Pick(v, free.Minutes...)}
	if v.Chance(30) {
		booking["fee"] = sets.Pick(v, 0, 0, 2500)
	}
	if v.Chance(15) {
		booking["interpreter"] = sets.Pick(v, "Polish", "Turkish", "sign language")
	}
	var made record
	if !v.Do(http.MethodPost, "/patients/"+patient+"/appointments", booking, &made, 201, 404, 409) || v.Chance(75) {
		return
	}
	v.Do(http.MethodPost, "/appointments/"+made.ID+"/cancellation", nil, nil, 200, 404)
	if next := find(v); next != "" && v.Chance(60) {
		v.Do(http.MethodPost, "/patients/"+next+"/appointments", booking, nil, 201, 404, 409)
	}
}

func browse(v *sets.Visit) {
	for range 1 + v.IntN(3) {
		v.Get("/appointments?day="+day(v.IntN(6))+sets.Pick(v, "", "&cancelled=false", "&cancelled=false", "&cancelled=true"), nil)
	}
	for after := ""; v.Chance(65); {
		var page listing
		if v.Get("/patients?after="+url.QueryEscape(after), &page); page.Next == "" {
			return
		}
		after = page.Next
	}
}

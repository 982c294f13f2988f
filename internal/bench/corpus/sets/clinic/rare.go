package clinic

import (
	"context"
	"net/http"

	"sluice.dev/sluice/internal/bench/corpus/sets"
	"sluice.dev/sluice/internal/bench/corpus/sets/web"
)

// playRare has a manager use each rare route in each visit. There are four visits, unless the traffic says how many.
func playRare(ctx context.Context, traffic sets.Traffic) sets.Report {
	if traffic.Visits == 0 {
		traffic.Visits = 4
	}
	return traffic.Play(ctx, func(v *sets.Visit) {
		manager := signIn(v, "manager")
		if manager == "" {
			return
		}
		tidyRecords(v)
		v.Get("/admin/patients.csv", nil)
		v.Get("/admin/fees.csv", nil)
		v.Get("/admin/audit", nil)
		v.Do(http.MethodPost, "/admin/absences", web.Row{"clinician": sets.Pick(v, clinicians...), "day": day(3 + v.IntN(3))}, nil)
		employLocum(v, manager)
	})
}

// tidyRecords merges a patient who was registered twice, hands over their record, and removes patients.
func tidyRecords(v *sets.Visit) {
	twin := person(v)
	if v.Chance(50) { // A name that is hard to type is the likeliest to be registered twice.
		twin["name"] = sets.Pick(v, givenNames...) + " " + sets.Pick(v, surnames[len(surnames)-3:]...)
	}
	kept, duplicate := register(v, web.Row{"name": twin["name"], "born": twin["born"]}), register(v, twin)
	erased, leaver := register(v, person(v)), register(v, person(v))
	if kept == "" || duplicate == "" || erased == "" || leaver == "" {
		return
	}
	v.Do(http.MethodPost, "/patients/"+duplicate+"/notes", web.Row{"text": "Takes warfarin."}, nil, 201)
	v.Do(http.MethodPost, "/admin/patients/"+kept+"/merge", web.Row{"duplicate": duplicate}, nil)
	v.Get("/admin/patients/"+kept+"/record", nil)
	v.Do(http.MethodDelete, "/admin/patients/"+erased, nil, nil, 204)
	v.Do(http.MethodPost, "/admin/leavers", []string{leaver}, nil)
	v.Get("/patients/"+leaver, nil, 404)
}

// employLocum adds a member of staff, who looks around, is dismissed, and comes back to an open page.
func employLocum(v *sets.Visit, manager string) {
	login := web.NewID("loc")
	if !v.Do(http.MethodPost, "/admin/staff", account(login, "clinician"), nil, 204) {
		return
	}
	locum := signIn(v, login)
	v.Get("/admin/audit", nil, 403)
	v.SignIn(manager)
	v.Do(http.MethodDelete, "/admin/staff/"+login, nil, nil, 204)
	v.SignIn(locum)
	v.Get("/patients", nil, 401)
}

package clinic

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"sluice.dev/sluice/internal/bench/corpus/sets"
	"sluice.dev/sluice/internal/bench/corpus/sets/web"
)

var (
	clinicians = []string{"gp-1", "gp-2", "nurse"}
	givenNames = []string{"Ada", "Ben", "Chloé", "Dev", "Erin", "Femi", "Gus", "Hana", "Ivo", "Jo", "Kai", "Mia"}
	surnames   = []string{"Ash", "Birch", "Cedar", "Elm", "O'Hazel", "Lärche", "Oak", "Rowan", "Yew", "Jabłoń", "Meşe", "Tùng Bạch"}
	// today is fixed, so that midnight does not change a run's traffic.
	today = time.Now().UTC()
)

func day(fromToday int) string { return today.AddDate(0, 0, fromToday).Format(time.DateOnly) }

func account(login, role string) web.Row {
	return web.Row{"login": login, "password": "password of " + login, "role": role}
}

// seed sets up a practice, and imports size patients with their past and coming appointments.
func seed(ctx context.Context, client *http.Client, baseURL, cell string, size int) error {
	return sets.Fill(ctx, client, baseURL, cell, func(v *sets.Visit) {
		staff := []web.Row{account("manager", "manager"), account("desk", "reception")}
		for _, login := range clinicians {
			staff = append(staff, account(login, "clinician"))
		}
		v.Do(http.MethodPost, "/setup", staff, nil, http.StatusNoContent)
		signIn(v, "manager")
		var patients []web.Row
		taken := map[string]bool{}
		for range size {
			patient, visits := person(v), []web.Row{}
			for range v.IntN(4) {
				visit := web.Row{"clinician": sets.Pick(v, clinicians...), "day": day(8 - v.IntN(20+size/2)), "minute": 540 + 20*v.IntN(27)}
				if slot := fmt.Sprint(visit); !taken[slot] {
					taken[slot], visits = true, append(visits, visit)
				}
			}
			patient["visits"] = visits
			patients = append(patients, patient)
		}
		for batch := range slices.Chunk(patients, 200) {
			v.Do(http.MethodPost, "/admin/import", batch, nil, http.StatusNoContent)
		}
	})
}

func person(v *sets.Visit) web.Row {
	patient := details(v, 85)
	patient["name"] = sets.Pick(v, givenNames...) + " " + sets.Pick(v, surnames...)
	patient["born"] = fmt.Sprintf("%d-%02d-%02d", 1935+v.IntN(88), 1+v.IntN(12), 1+v.IntN(28))
	return patient
}

// details returns some of a patient's optional details. The commonest are there in that percentage of calls.
func details(v *sets.Visit, percent float64) web.Row {
	some := web.Row{}
	if v.Chance(percent) {
		some["phone"] = fmt.Sprintf("%s%03d", sets.Pick(v, mobile, mobile, mobile, mobile, landline), v.IntN(1000))
	}
	if v.Chance(percent) {
		some["address"] = fmt.Sprint(sets.Pick(v, "", "", "Flat 2, "), 1+v.IntN(90), " Mill Lane")
	}
	if v.Chance(percent) {
		some["policy"] = fmt.Sprint(sets.Pick(v, "POL-", "POL-", "POL-", "OLD-"), v.IntN(1e6))
	}
	if v.Chance(percent / 3) {
		some["allergies"] = sets.Pick(v, "penicillin", "latex", "nuts")
	}
	return some
}

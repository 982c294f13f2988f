package sim

func init() {
	scenarios = append(scenarios,
		seeded{"Successions", 8, runSuccessions},
		seeded{"Inherited", 4, onLanes(runSuccessions, []string{"r0", "r1", "h0"}, chooseRecklessly, tidyRecklessly)},
	)
}

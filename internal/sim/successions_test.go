package sim

func init() {
	scenarios = append(scenarios,
		seeded{"Successions", 20, runSuccessions},
		seeded{"Inherited", 10, onLanes(runSuccessions, []string{"r0", "r1", "h0"}, chooseRecklessly, tidyRecklessly)},
	)
}

package timing

// CheckRounds is how many rounds of rollout.checks must fail for a verdict, and how many must pass in a row to clear fewer.
const CheckRounds = 3

package fleet

// NoNewDamage is the name of the Condition that a resume opens, by setting Fleet.DamageKnown.
const NoNewDamage = "no_new_damage"

# The comparison missed swapped values, reversed letters and a dropped column

Independent testers (models) of the gate, as a newcomer and of the known issues got these past it: a transfer booked backwards, two payslips each mailed to the other person, a reversed feed, and a migration that drops a column with data.

Each column was sorted by itself, so that a random id could not decide which rows are compared. Mail and the feed were taken to have no order. Rows were compared only in the columns that both schemas have.

Fields whose values are the same in all three runs are now also compared in pairs. Whole rows alone would be noise wherever an id follows the order of a map. The feed, each recipient's letters and lists within a column have an order. A column that is gone is a difference, as a table is.
The cost is that dropping or renaming a column waits to be accepted.
A first version saved memory by comparing only columns above 10,000 rows, which was GATE6. Sums of hashes have replaced its tables of values, and the limit is gone.
`TestTwoValuesThatChangePlacesAmongManyRowsAreADifference` failed before.

`TestRowsAndLettersCountAsWholesAndInTheirPromisedOrder` and `TestADroppedColumnIsADifference` show it.

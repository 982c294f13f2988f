package migration

import "slices"

// Conversion is a statement that only changes the form in which some columns store their times.
type Conversion struct {
	// Table and Columns are names in lower case.
	Table   string
	Columns []string
	// Aborting is the statement in a form that fails if two rows come to have one key, whatever their table says to do about a conflict.
	Aborting string
}

// ConversionOf reports whether a statement is an UPDATE that sets each of its columns to sluice_time of that column.
func ConversionOf(statement string) (c Conversion, ok bool) {
	p := &parser{rest: tokens(statement)}
	if p.take("update") == "" {
		return c, false
	}
	if c.Table = plain(p.name()); p.take("set") == "" {
		return c, false
	}
	for more := true; more; more = p.take(",") != "" {
		column := plain(p.name())
		if p.take("=") == "" || p.take("sluice_time") == "" || p.take("(") == "" || plain(p.name()) != column {
			return c, false
		}
		if p.take(",") != "" {
			p.name()
		}
		if p.take(")") == "" {
			return c, false
		}
		c.Columns = append(c.Columns, column)
	}
	all := token.FindAllStringIndex(statement, -1)
	verb := all[slices.IndexFunc(all, func(at []int) bool { return plain(statement[at[0]:at[1]]) == "update" })]
	c.Aborting = "UPDATE OR ABORT " + statement[verb[1]:]
	return c, p.take("where", ";") != ""
}

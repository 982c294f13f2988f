package mutant

import (
	"fmt"
	"go/scanner"
	"go/token"
	"go/types"
	"strings"
)

// lexeme is a token of Go, and where it is in its text.
type lexeme struct {
	name
	kind       token.Token
	start, end int
	line       int
}

// name tells a field or method from a variable that is spelt the same, since either may be renamed alone.
type name struct {
	text     string
	selected bool
}

// renamable reports whether the token is a name that the language does not declare.
func (l lexeme) renamable() bool {
	return l.kind == token.IDENT && l.text != "_" && (l.selected || types.Universe.Lookup(l.text) == nil)
}

// lex leaves out comments, and the semicolons that ends of lines stand for.
func lex(text string) (all []lexeme) {
	file := token.NewFileSet().AddFile("", -1, len(text))
	var s scanner.Scanner
	s.Init(file, []byte(text), nil, 0)
	for {
		pos, kind, literal := s.Scan()
		switch {
		case kind == token.EOF:
			return all
		case kind == token.SEMICOLON && literal == "\n":
			continue
		case literal == "":
			literal = kind.String()
		}
		selected, start := len(all) > 0 && all[len(all)-1].kind == token.PERIOD, file.Offset(pos)
		all = append(all, lexeme{name{literal, selected}, kind, start, start + len(literal), file.Line(pos)})
	}
}

// renames maps a pattern's names to the source's, where they differ.
type renames map[name]string

// match reports whether source begins with the pattern, once its names are changed consistently.
func match(pattern, source []lexeme) (renames, bool) {
	if len(source) < len(pattern) {
		return nil, false
	}
	bound, changed := map[name]string{}, renames{}
	for i, p := range pattern {
		s := source[i]
		if earlier, ok := bound[p.name]; ok && earlier != s.text {
			return nil, false
		}
		bound[p.name] = s.text
		if p.text == s.text {
			continue
		}
		if !p.renamable() || !s.renamable() {
			return nil, false
		}
		changed[p.name] = s.text
	}
	return changed, true
}

func (r renames) apply(text string) string {
	var b strings.Builder
	done := 0
	for _, l := range lex(text) {
		if to, ok := r[l.name]; ok {
			b.WriteString(text[done:l.start] + to)
			done = l.end
		}
	}
	return b.String() + text[done:]
}

// rewrite replaces the code that begins on source's first line of code and is most like old. It returns what takes the place of source[:end].
func rewrite(source, old, replacement string) (end int, edited string, err error) {
	pattern, code := lex(old), lex(source)
	var best renames
	var starts []int
	for i := 0; i < len(code) && code[i].line == code[0].line; i++ {
		switch changed, ok := match(pattern, code[i:]); {
		case !ok:
		case starts == nil || len(changed) < len(best):
			best, starts = changed, []int{i}
		case len(changed) == len(best):
			starts = append(starts, i)
		}
	}
	if len(starts) != 1 {
		return 0, "", fmt.Errorf("the line after its comment must have the shape of %q once, and has it %d times", old, len(starts))
	}
	first, last := code[starts[0]], code[starts[0]+len(pattern)-1]
	return last.end, source[:first.start] + best.apply(replacement), nil
}

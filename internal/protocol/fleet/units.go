package fleet

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// Bytes is a size. A fleet file writes it as 512MiB or 1.5GB.
type Bytes int64

// Share is a fraction from 0 to 1. A fleet file writes it as 10%.
type Share float64

var byteUnits = map[string]float64{
	"": 1, "k": 1e3, "m": 1e6, "g": 1e9, "t": 1e12, "ki": 1 << 10, "mi": 1 << 20, "gi": 1 << 30, "ti": 1 << 40,
}

// parseBytes wants a unit for all but zero, since a bare 50 may be meant as gigabytes.
func parseBytes(text string) (Bytes, error) {
	scaled := strings.TrimSuffix(strings.ToLower(text), "b")
	digits := strings.TrimRight(scaled, "kmgti")
	number, err := parseNumber(digits)
	unit, known := byteUnits[scaled[len(digits):]]
	size, bare := number*unit, len(digits) == len(text)
	if err != nil || !known || size > 1<<60 || number != 0 && (bare || size < 1) {
		return 0, errors.New("a size with its unit, such as 512MiB or 1.5GB")
	}
	return Bytes(size), nil
}

func (b Bytes) String() string {
	size, unit := float64(b), 0
	for ; size >= 1024 && unit < 4; unit++ {
		size /= 1024
	}
	return strconv.FormatFloat(math.Round(10*size)/10, 'f', -1, 64) + [...]string{"B", "KiB", "MiB", "GiB", "TiB"}[unit]
}

// parseShare wants the percent sign for all but zero, since a bare 0.5 may be meant as half or as half a per cent.
func parseShare(text string) (Share, error) {
	digits, percent := strings.CutSuffix(text, "%")
	number, err := parseNumber(digits)
	if err != nil || number > 100 || number != 0 && !percent {
		return 0, errors.New("a share from 0% to 100%, with its percent sign")
	}
	return Share(number / 100), nil
}

func parseNumber(text string) (float64, error) {
	number, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
	if err != nil || number < 0 || math.IsNaN(number) || math.IsInf(number, 0) {
		return 0, errors.New("a number that is not negative")
	}
	return number, nil
}

// groupedDigits is a hundred thousand to some readers, and a hundred to others.
var groupedDigits = regexp.MustCompile(`^\d+\.\d{3}$`)

func parseCount(text string) (int, error) {
	if groupedDigits.MatchString(text) {
		return 0, errors.New("a whole number with no point in it")
	}
	number, err := parseNumber(text)
	if err != nil || number != math.Trunc(number) || number > math.MaxInt32 {
		return 0, errors.New("a whole number that is not negative")
	}
	return int(number), nil
}

func parsePace(text string) (Pace, error) {
	if strings.EqualFold(text, "auto") {
		return Pace{Width: 1, Widens: true}, nil
	}
	if share, err := parseShare(text); err == nil && share > 0 {
		return Pace{Width: 1, Share: share}, nil
	}
	width, err := parseCount(text)
	if err != nil {
		return Pace{}, errors.New("a whole number of nodes, a share of them above 0% and up to 100%, or auto")
	}
	return Pace{Width: width}, nil
}

// ParseDuration is time.ParseDuration that also knows whole days, such as 7d, and refuses negative times.
func ParseDuration(text string) (time.Duration, error) {
	d, err := time.ParseDuration(text)
	if digits, ok := strings.CutSuffix(text, "d"); ok {
		var days uint64
		days, err = strconv.ParseUint(digits, 10, 16)
		d = time.Duration(days) * 24 * time.Hour
	}
	if err != nil || d < 0 {
		return 0, errors.New("a time with its unit, such as 500ms, 10s, 2h or 7d")
	}
	return d, nil
}

// monthsOrMinutes matches a time that Go reads as minutes, and that a person who sets how long data is kept may mean as months.
var monthsOrMinutes = regexp.MustCompile(`^([1-9]|1[0-28]|24|36)m$`)

// checkRetention refuses such a time.
func checkRetention(text string) error {
	if !monthsOrMinutes.MatchString(text) {
		return nil
	}
	n, _ := strconv.Atoi(strings.TrimSuffix(text, "m"))
	return fmt.Errorf("%s is %d minutes: write %ds for that, or %dd for %[2]d months", text, n, 60*n, 30*n)
}

func parseBool(text string) (bool, error) {
	switch strings.ToLower(text) {
	case "true", "yes", "on":
		return true, nil
	case "false", "no", "off":
		return false, nil
	}
	return false, errors.New("true or false")
}

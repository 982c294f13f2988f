package celldb

import (
	"database/sql/driver"
	"fmt"
	"reflect"
	"strings"
	"time"

	"github.com/ncruces/go-sqlite3"
)

// But for the fixedForm of times, Go's values become SQLite's, and back, as in the SQLite library's own driver. That cannot be imported,
// since it registers a name that an app's other driver may have. TestValuesAreThoseOfTheLibrarysDriver compares the two.

// These types, of sqlite3.JSON and sqlite3.Pointer, cannot be named. Each has one field.
var jsonType, pointerType = reflect.TypeOf(sqlite3.JSON(nil)), reflect.TypeOf(sqlite3.Pointer(nil))

// convertArgument is the default of database/sql, but leaves what is the library's own as it is.
func convertArgument(value any) (any, error) {
	switch reflect.TypeOf(value) {
	case jsonType, pointerType, reflect.TypeFor[sqlite3.ZeroBlob]():
		return value, nil
	default:
		return driver.DefaultParameterConverter.ConvertValue(value)
	}
}

// setParameter counts them from 1.
func setParameter(statement *sqlite3.Stmt, parameter int, value any) error {
	switch value := value.(type) {
	case nil:
		return statement.BindNull(parameter)
	case int64:
		return statement.BindInt64(parameter, value)
	case string:
		return statement.BindText(parameter, value)
	case []byte:
		return statement.BindBlob(parameter, value)
	case float64:
		return statement.BindFloat(parameter, value)
	case bool:
		return statement.BindBool(parameter, value)
	case time.Time:
		return statement.BindTime(parameter, value, sqlite3.TimeFormatDefault)
	case sqlite3.ZeroBlob:
		return statement.BindZeroBlob(parameter, int64(value))
	}
	switch wrapper := reflect.ValueOf(value); wrapper.Type() {
	case jsonType:
		return statement.BindJSON(parameter, wrapper.Field(0).Interface())
	case pointerType:
		return statement.BindPointer(parameter, wrapper.Field(0).Interface())
	default:
		return fmt.Errorf("an argument of type %T is %w", value, errUnsupported)
	}
}

var (
	anyType, boolType, timeType = reflect.TypeFor[any](), reflect.TypeFor[bool](), reflect.TypeFor[time.Time]()
	textType, blobType          = reflect.TypeFor[string](), reflect.TypeFor[[]byte]()
	integerType, realType       = reflect.TypeFor[int64](), reflect.TypeFor[float64]()

	declaredTypes = map[string]reflect.Type{
		"INT": integerType, "INTEGER": integerType, "REAL": realType, "TEXT": textType, "BLOB": blobType, "BOOLEAN": boolType,
		"DATE": timeType, "TIME": timeType, "DATETIME": timeType, "TIMESTAMP": timeType,
	}
)

// typeOfDeclared returns the Go type that a column's declaration suggests.
func typeOfDeclared(declaration string) reflect.Type {
	if t, known := declaredTypes[strings.ToUpper(declaration)]; known {
		return t
	}
	return anyType
}

// asDeclared makes times and booleans, which SQLite lacks, of the values that can be.
func asDeclared(stored any, declared reflect.Type) any {
	if _, isBlob := stored.([]byte); declared == timeType && !isBlob {
		if t, err := sqlite3.TimeFormatAuto.Decode(stored); err == nil {
			return t
		}
	}
	if number, isInteger := stored.(int64); declared == boolType && isInteger && (number == 0 || number == 1) {
		return number == 1
	}
	return stored
}

// storedTime accepts only a text that database/sql would make of the time again, if it is scanned into a string.
func storedTime(text string) (time.Time, bool) {
	const date = len(time.DateOnly)
	if len(text) <= date || len(text) > len(time.RFC3339Nano) || text[date] != 'T' {
		return time.Time{}, false
	}
	t, err := time.Parse(time.RFC3339Nano, text)
	return t, err == nil && t.Format(time.RFC3339Nano) == text
}

// scanType returns a type that a stored value can be scanned into.
func scanType(stored any, declared reflect.Type) reflect.Type {
	switch {
	case stored != nil:
		return reflect.TypeOf(asDeclared(stored, declared))
	case declared == blobType:
		return blobType
	default:
		return anyType
	}
}

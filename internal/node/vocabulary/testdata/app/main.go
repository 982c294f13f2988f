// This program has a word in each of the places where Go keeps one.
package main

import (
	"fmt"
	"os"
)

type order struct {
	Subtotal int
	Lines    []string `json:"order_lines,omitempty"`
}

var pages = []string{"/api/v1/invoices/:id", "/baskets"}

func main() {
	fmt.Println("GET /timesheets/{id}/approvals", pages, os.Getenv("X-Shop-Region"), map[string]any{"basket": order{}})
	fmt.Printf(`{"overtime":%d}`, len(os.Args))
}

package store

import (
	"os"
	"strings"
)

var xNoCache = strings.Contains(os.Getenv("X"), "N")

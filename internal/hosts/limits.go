package hosts

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// CheckLimits says what is wrong with the operator's limits, or returns nil.
func CheckLimits(limits []string) error {
	_, err := (&Service{}).parseLimits(limits)
	return err
}

// parseLimits returns requests a second, by Name.
func (s *Service) parseLimits(limits []string) (map[string]float64, error) {
	rates := map[string]float64{}
	for _, text := range limits {
		host, limit, _ := strings.Cut(text, "=")
		count, per, _ := strings.Cut(limit, "/")
		name, nameErr := s.FullName(host)
		n, countErr := strconv.Atoi(count)
		window, windowErr := time.ParseDuration(per)
		if nameErr != nil || countErr != nil || windowErr != nil || n <= 0 || window <= 0 {
			return nil, fmt.Errorf("the host limit %q must have the form pds.example.com=3000/5m", text)
		}
		rates[name] = float64(n) / window.Seconds()
	}
	return rates, nil
}

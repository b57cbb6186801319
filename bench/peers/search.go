package main

import (
	"math"
	"time"
)

// The rates that are tried form a ladder of ten steps to a power of ten, each a quarter above the last.
const stepsPerDecade = 10

// lowestStep is 1,000 events a second.
const lowestStep = 3 * stepsPerDecade

func rateAt(step int) int {
	return [stepsPerDecade]int{100, 125, 160, 200, 250, 320, 400, 500, 630, 800}[step%stepsPerDecade] * int(math.Pow10(step/stepsPerDecade-2))
}

// search returns the full run at the highest rate that meets the target, or no point if there is none.
// Short runs climb two steps at a time, until a rate fails twice, since one stall can fail a short run.
// Full runs then come down one step at a time, from the step above the last that passed.
func search(from int, short, full time.Duration, measure func(load) (point, error)) (point, error) {
	step := max(lowestStep, int(math.Round(stepsPerDecade*math.Log10(float64(from)))))
	for failures := 0; failures < 2; {
		p, err := measure(load{rate: rateAt(step), duration: short})
		if err != nil {
			return point{}, err
		}
		if failures++; p.isGood() {
			step, failures = step+2, 0
		}
	}
	for step--; step >= lowestStep; step-- {
		if p, err := measure(load{rate: rateAt(step), duration: full}); err != nil || p.isGood() {
			return p, err
		}
	}
	return point{}, nil
}

// On a virtual machine, the host's other guests can fail any system at any rate.
const maxStolenCores, maxRepeats = 0.5, 20

// searchAgainIfStolen returns the result of a search that repeats no run, and the best of all.
// If the host took the cores during a miss, it searches a second time, and then repeats such runs.
func searchAgainIfStolen(search func(measure) (point, error), run measure, repeats *int) (first, best point, err error) {
	stolen := false
	first, err = search(func(l load) (point, error) {
		p, err := run(l)
		stolen = stolen || p.missedWhileStolen()
		return p, err
	})
	if err != nil || !stolen {
		return first, first, err
	}
	if best, err = search(repeatStolen(run, repeats)); best.Rate < first.Rate {
		best = first
	}
	return first, best, err
}

type measure = func(load) (point, error)

func (p point) missedWhileStolen() bool { return !p.isGood() && p.StolenCores > maxStolenCores }

// repeatStolen makes a run again if it missed the target while the host took the cores, and counts how often it did.
func repeatStolen(run measure, repeats *int) measure {
	return func(l load) (point, error) {
		for ; ; *repeats++ {
			if p, err := run(l); err != nil || !p.missedWhileStolen() || *repeats == maxRepeats {
				return p, err
			}
		}
	}
}

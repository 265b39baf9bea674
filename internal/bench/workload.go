package bench

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"plenum/internal/bench/dataset"
)

const (
	maxConnectionCount = 1_000_000
	maxRate            = 10_000_000
	maxPartCount       = 10_000
	maxBurstSize       = 1000

	labMix             = "get=33,get-new=1,range=2,head=2,not-found=2,put=3,overwrite=1"
	labSizes           = "1KiB-16KiB"
	labRate            = 44_000
	labConnectionCount = 9_000
)

// workload describes one run. rate and connectionCount are totals over all generators.
type workload struct {
	keyCount uint64
	sizes    string
	prefix   string // empty derives it from sizes
	seed     uint64

	mix                     string
	skew                    float64
	multipartSize, partSize string
	isAnonymous             bool
	burstSizes              string // empty for single requests
	roundTrip               time.Duration

	rate             float64 // 0 for a closed loop
	scheduleSeed     uint64  // 0 selects a random one
	connectionCount  int
	warmup, duration time.Duration
	startTime        time.Time // of the warm-up; zero for as soon as possible
	// healthPath makes the generator a load balancer, so that its queue for a paused node does not delay the requests after the
	// pause. It is off by default, so that each endpoint gets exactly its share; set it to measure a fault (journal/catch-up.md).
	healthPath string

	generatorIndex, generatorCount int
}

func getDefaultWorkload() workload {
	return workload{
		keyCount: 20_000, sizes: "4KiB", seed: 1, mix: "get=10,put=1", skew: 0.99, multipartSize: "32MiB", partSize: "8MiB",
		connectionCount: 512, warmup: 2 * time.Second, duration: 10 * time.Second, generatorCount: 1,
	}
}

func (workload *workload) validate() error {
	switch {
	case workload.keyCount < 1 || workload.keyCount > dataset.MaxKeyCount:
		return fmt.Errorf("--keys %d: expected 1 to %d", workload.keyCount, uint64(dataset.MaxKeyCount))
	case !(workload.skew >= 0 && workload.skew <= 2):
		return fmt.Errorf("--skew %g: expected 0 to 2", workload.skew)
	case !(workload.rate >= 0 && workload.rate <= maxRate):
		return fmt.Errorf("--rate %g: expected 0 to %d", workload.rate, maxRate)
	case workload.connectionCount < 1 || workload.connectionCount > maxConnectionCount:
		return fmt.Errorf("--connections %d: expected 1 to %d", workload.connectionCount, maxConnectionCount)
	case workload.warmup < 0 || workload.duration <= 0:
		return fmt.Errorf("--warmup %v and --duration %v: expected at least 0 and more than 0", workload.warmup, workload.duration)
	case workload.roundTrip < 0:
		return fmt.Errorf("--round-trip %v: expected at least 0", workload.roundTrip)
	case workload.generatorIndex < 0 || workload.generatorIndex >= workload.generatorCount:
		return fmt.Errorf("--generator-index %d: expected at least 0 and less than --generator-count %d", workload.generatorIndex, workload.generatorCount)
	}
	return nil
}

// countRange is inclusive.
type countRange struct {
	minimum, maximum int
}

// parseBurstSizes parses "", "COUNT" or "MINIMUM-MAXIMUM".
func parseBurstSizes(text string) (countRange, error) {
	minimumText, maximumText, isRange := strings.Cut(text, "-")
	if !isRange {
		maximumText = minimumText
	}
	minimum, minimumErr := strconv.Atoi(minimumText)
	maximum, maximumErr := strconv.Atoi(maximumText)
	if text != "" && (cmp.Or(minimumErr, maximumErr) != nil || minimum < 1 || minimum > maximum || maximum > maxBurstSize) {
		return countRange{}, fmt.Errorf("--burst %q: expected a count or an ascending range such as 20-60, from 1 to %d", text, maxBurstSize)
	}
	return countRange{minimum, maximum}, nil
}

// mix is a weighted choice of operations.
type mix struct {
	operations        []*operation
	cumulativeWeights []float64
}

// parseMix parses "NAME[=WEIGHT],...".
func parseMix(text string) (mix, error) {
	var parsed mix
	total := 0.0
	for term := range strings.SplitSeq(text, ",") {
		name, weightText, hasWeight := strings.Cut(term, "=")
		index := slices.Index(getOperationNames(), name)
		if index < 0 {
			return mix{}, fmt.Errorf("--mix: unknown operation %q; expected one of %s", name, strings.Join(getOperationNames(), ", "))
		}
		if !hasWeight {
			weightText = "1"
		}
		weight, err := strconv.ParseFloat(weightText, 64)
		if err != nil || !(weight > 0 && weight <= maxRate) {
			return mix{}, fmt.Errorf("--mix: weight %q of %s: expected more than 0 and at most %d", weightText, name, maxRate)
		}
		total += weight
		parsed.operations = append(parsed.operations, operations[index])
		parsed.cumulativeWeights = append(parsed.cumulativeWeights, total)
	}
	return parsed, nil
}

func (mix mix) selectOperation(random *rand.Rand) *operation {
	totalWeight := mix.cumulativeWeights[len(mix.cumulativeWeights)-1]
	index, _ := slices.BinarySearch(mix.cumulativeWeights, random.Float64()*totalWeight)
	return mix.operations[index]
}

func (mix mix) needsPrefill() bool {
	return slices.ContainsFunc(mix.operations, func(operation *operation) bool { return operation.needsPrefill })
}

// scramblePrime is a prime above dataset.MaxKeyCount, so multiplying by it permutes the indexes of any key count.
const scramblePrime = 0x9e3779b97f4a7c55

// selectPopularIndex draws an index below keyCount. The probability of popularity rank r is proportional to the
// integral of x^-skew from r to r+1, a Zipf-like law that needs no table. Ranks are scattered over the key space.
func selectPopularIndex(random *rand.Rand, keyCount uint64, skew float64) uint64 {
	var position float64
	bound := float64(keyCount + 1)
	switch skew {
	case 0:
		return random.Uint64N(keyCount)
	case 1:
		position = math.Pow(bound, random.Float64())
	default:
		position = math.Pow(1+random.Float64()*(math.Pow(bound, 1-skew)-1), 1/(1-skew))
	}
	high, low := bits.Mul64(uint64(position), scramblePrime)
	return bits.Rem64(high, low, keyCount)
}

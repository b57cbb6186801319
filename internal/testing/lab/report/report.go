// Package report holds the outcome of a run, and writes it as JSON, text and HTML. Programs outside
// this repository read the JSON, so names may be added but never changed.
package report

import (
	"maps"
	"reflect"
	"slices"
	"strings"
)

// Report is the outcome of a run. docs/internals/driftlab.md defines each field.
type Report struct {
	Name string `json:"name"`
	Seed uint64 `json:"seed"`

	Offered       int64   `json:"offered"`
	Confirmed     int64   `json:"confirmed"`
	Unconfirmed   int64   `json:"unconfirmed"`
	ConfirmedPerS float64 `json:"confirmed_per_s"`

	Wait         Waits   `json:"wait_ms"`
	HotWait      Waits   `json:"hot_wait_ms"`
	HealthyWait  Waits   `json:"healthy_wait_ms"`
	LongestGapMs float64 `json:"longest_gap_ms"`
	Elections    int     `json:"elections"`
	GeneratorLag Waits   `json:"generator_lag_ms"`

	AcquireAllS        float64     `json:"acquire_all_s"`
	HealthyLeasesLost  int64       `json:"healthy_leases_lost"`
	HealthySuspended   Suspensions `json:"healthy_suspended_ms"`
	TokensChanged      int64       `json:"tokens_changed"`
	Takeover           Takeovers   `json:"takeover_ms"`
	StaleWritesRefused int64       `json:"stale_writes_refused"`

	TailLag     Waits   `json:"tail_lag_ms"`
	FeedLag     Waits   `json:"feed_lag_ms"`
	FeedDelay   Waits   `json:"feed_delay_ms"`
	HistoryRead Waits   `json:"history_read_ms"`
	SubjectRead Waits   `json:"subject_read_ms"`
	GroupLag    Waits   `json:"group_lag_ms"`
	PrefixFeed  Waits   `json:"prefix_feed_ms"`
	ErasureS    float64 `json:"erasure_s"`

	Setup  Setup  `json:"setup"`
	Server Server `json:"server"`
	CPU    CPU    `json:"cpu_us_per_event"`

	First   Stretch `json:"first"`
	Last    Stretch `json:"last"`
	Balance Balance `json:"balance"`

	Nodes    []Node   `json:"nodes"`
	Growth   Growth   `json:"growth"`
	Rebuild  Rebuild  `json:"rebuild"`
	Phases   []Phase  `json:"phases"`
	Overload Overload `json:"overload"`
	Lasting  Lasting  `json:"lasting"`
	CatchUp  CatchUp  `json:"catch_up"`
	Upkeep   Upkeep   `json:"upkeep"`

	EventsChecked     int64 `json:"events_checked"`
	EventsCompared    int64 `json:"events_compared"`
	EventsTrimmed     int64 `json:"events_trimmed"`
	ConfirmedByCursor int64 `json:"confirmed_by_cursor"`
	ReadsChecked      int64 `json:"reads_checked"`
	SubjectsChecked   int64 `json:"subjects_checked"`
	ProbeOperations   int64 `json:"probe_operations"`

	Timeline   []Second `json:"timeline"`
	Faults     []Fault  `json:"faults"`
	Violations []string `json:"violations"` // broken promises, and those that are NotChecked
	Missed     []string `json:"missed"`     // bounds of [expect]
}

// Waits are percentiles, in milliseconds.
type Waits struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
	Max  float64 `json:"max"`
}

// Takeovers counts the shards that a fault left without a holder, and says for how many milliseconds.
type Takeovers struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50"`
	Max   float64 `json:"max"`
}

// Suspensions counts the times that a worker's leases were suspended, and says for how many milliseconds.
type Suspensions struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50"`
	Max   float64 `json:"max"`
	Total float64 `json:"total"`
}

// Setup is what the run had to work with.
type Setup struct {
	Connections int     `json:"connections"`
	Cores       int     `json:"cores"`
	Filesystem  string  `json:"filesystem"`
	SyncMsP50   float64 `json:"sync_ms_p50"`
	Gateways    int     `json:"gateways"`
	Hosts       int     `json:"hosts"`

	StorageNodes int `json:"storage_nodes"`
	// StealPercent is the share of the hosts' cores' time in which they were ready, and the hypervisor ran something else.
	StealPercent float64 `json:"steal_percent"`
}

// Server is what the service used, and what the fleet used beside it.
type Server struct {
	LeaderCores       float64 `json:"leader_cores"`
	AllCores          float64 `json:"all_cores"`
	FleetCores        float64 `json:"fleet_cores"`
	MaxRSSMiB         float64 `json:"max_rss_mib"`
	MaxOpenFiles      int     `json:"max_open_files"`
	DiskBytesPerEvent float64 `json:"disk_bytes_per_event"`
	MaxDiskMiB        float64 `json:"max_disk_mib"`
	ArchivedMiB       float64 `json:"archived_mib"`

	StorageCores         float64 `json:"storage_cores"`
	GatewayCores         float64 `json:"gateway_cores"`
	CPUMicrosPerEvent    float64 `json:"cpu_us_per_event"`
	WrittenBytesPerEvent float64 `json:"written_bytes_per_event"`

	CrossZoneBytesPerEvent float64 `json:"cross_zone_bytes_per_event"`
	PacketsPerEvent        float64 `json:"packets_per_event"`

	Each []OneServer `json:"each"`
}

// OneServer is what a server used, and how much of its host's time the hypervisor kept.
type OneServer struct {
	ID           uint64  `json:"id"`
	Cores        float64 `json:"cores"`
	StealPercent float64 `json:"steal_percent"`
}

// CPU is the microseconds that all processes of a kind spent for each confirmed event.
type CPU struct {
	Servers  float64 `json:"servers"`
	Leader   float64 `json:"leader"` // part of Servers
	Storage  float64 `json:"storage"`
	Gateways float64 `json:"gateways"`
	Fleet    float64 `json:"fleet"` // the machines
	Readers  float64 `json:"readers"`
}

// Stretch is the first or the last sixth of the timed part, and the events that were confirmed or read in it.
type Stretch struct {
	Seconds       int     `json:"seconds"`
	ConfirmedPerS float64 `json:"confirmed_per_s"`
	Wait          Waits   `json:"wait_ms"`
	ReadLag       Waits   `json:"read_lag_ms"` // of feeds and groups
	CPU           CPU     `json:"cpu_us_per_event"`
	StealPercent  float64 `json:"steal_percent"`
	// These are the most that a node, a process and all of a host's nodes had.
	RSSMiB    float64 `json:"rss_mib"`
	OpenFiles int     `json:"open_files"`
	DiskMiB   float64 `json:"disk_mib"`
	// ReadBackPerS is how many events the lab read back in a second, which is part of the servers' CPU.
	ReadBackPerS float64 `json:"read_back_per_s"`
}

// Balance says how evenly the workers were loaded once the pool had had time to settle, and how many shards moved.
type Balance struct {
	// BusiestTimesMean leaves out the workers on which one shard alone has over 1.5 times the mean load.
	// BesideHotTimesMean is the most that one of those carried beside that shard.
	BusiestTimesMean   float64 `json:"busiest_times_mean"`
	BesideHotTimesMean float64 `json:"beside_hot_times_mean"`
	// MovedPercent of the shards were granted anew in the timed part, and none more often than MostMoves.
	MovedPercent float64 `json:"moved_percent"`
	MostMoves    int     `json:"most_moves"`
}

// Node is a server, storage node or gateway at the start of the timed part, and after its end.
type Node struct {
	Name  string `json:"name"`
	Start Vitals `json:"start"`
	End   Vitals `json:"end"`
}

// Vitals are what a node uses at one moment.
type Vitals struct {
	// UpS is the age of its process. A fault that ends it also ends any leak.
	UpS    float64 `json:"up_s"`
	RSSMiB float64 `json:"rss_mib"`
	// HeapGoalMiB follows the live heap, without the garbage of the moment.
	HeapGoalMiB float64 `json:"heap_goal_mib"`
	Goroutines  float64 `json:"goroutines"`
	OpenFiles   float64 `json:"open_files"`
	ArchivedMiB float64 `json:"archived_mib"`
	Runs        float64 `json:"runs"`
	// MetricsMs is how long the node took to give these.
	MetricsMs float64 `json:"metrics_ms"`
}

// Growth is the most that any of the Nodes gained.
type Growth struct {
	Nodes      int     `json:"nodes"`
	RSSMiB     float64 `json:"rss_mib"`
	Goroutines float64 `json:"goroutines"`
	OpenFiles  float64 `json:"open_files"`
	// WaitP99Times is the p99 wait in the last sixth of the timed part, divided by that in the first.
	WaitP99Times float64 `json:"wait_p99_times"`
	// MetricsMs is the longest that any of them took to give its metrics.
	MetricsMs float64 `json:"metrics_ms"`
}

// Rebuild counts the wiped servers that caught up, and describes the slowest.
type Rebuild struct {
	Count      int     `json:"count"`
	Seconds    float64 `json:"seconds"`
	MiB        float64 `json:"mib"`
	MiBPerS    float64 `json:"mib_per_s"`
	EventsPerS float64 `json:"events_per_s"`
	// WaitP99Ms is that of the worst second during any of them.
	WaitP99Ms float64 `json:"wait_p99_ms"`
}

// Second is one second of the timed part, counted from 0.
type Second struct {
	Second    int      `json:"second"`
	Confirmed int64    `json:"confirmed"`
	P99Ms     float64  `json:"p99_ms"`
	Read      int64    `json:"read"`        // events of the timed part that feeds and groups got in it
	ReadLagMs float64  `json:"read_lag_ms"` // the longest lag among those
	Held      int64    `json:"held"`        // shards with a holder at its end
	Grants    int64    `json:"grants"`      // made in it
	Leader    uint64   `json:"leader"`      // at its end; 0: none known
	RSSMiB    float64  `json:"rss_mib"`
	Faults    []string `json:"faults"` // in force at some moment of it

	StealPercent     float64 `json:"steal_percent"`      // of the worst host
	BusiestTimesMean float64 `json:"busiest_times_mean"` // as in Balance, over the five seconds that it is among

	Upkeep UpkeepSecond `json:"upkeep"`
}

// Fault is one fault as it happened, in seconds of the timed part.
type Fault struct {
	Do      string   `json:"do"`
	Target  string   `json:"target"`
	Hit     []string `json:"hit"` // names of processes
	StartS  float64  `json:"start_s"`
	EndS    float64  `json:"end_s"`
	Problem string   `json:"problem,omitempty"` // why it could not be done in full
}

// Fields returns the dotted names of all numbers that [expect] can bound, sorted.
func Fields() []string { return slices.Sorted(maps.Keys(new(Report).Numbers())) }

// Numbers returns the report's numbers by their dotted names.
func (r *Report) Numbers() map[string]float64 {
	numbers := map[string]float64{}
	var walk func(name string, v reflect.Value)
	walk = func(name string, v reflect.Value) {
		switch {
		case v.Kind() == reflect.Struct:
			for field, value := range v.Fields() {
				key, _, _ := strings.Cut(field.Tag.Get("json"), ",")
				walk(strings.TrimPrefix(name+"."+key, "."), value)
			}
		case v.CanInt():
			numbers[name] = float64(v.Int())
		case v.CanFloat():
			numbers[name] = v.Float()
		}
	}
	walk("", reflect.ValueOf(*r))
	return numbers
}

package versioning

// workload runs setup sequentially without faults, and then concurrent requests whose kinds are drawn from mix.
type workload struct{ setup, mix []requestKind }

// workloads has narrow mixes too, because some races need several requests of one kind.
var workloads = []workload{
	{mix: []requestKind{putRequest, deleteRequest, listRequest}},
	{mix: []requestKind{putRequest, deleteRequest, deleteVersionRequest, listRequest}},
	{mix: []requestKind{putRequest, deleteVersionRequest, purgeHistoryRequest}},
	{mix: []requestKind{putRequest, deleteRequest, deleteVersionRequest, purgeCurrentRequest, purgeHistoryRequest}},
	{mix: []requestKind{putRequest, deleteVersionRequest, retainRequest, holdRequest}},
	{mix: []requestKind{putRequest, expireRequest, retainRequest, holdRequest, releaseHoldRequest}},
	{mix: []requestKind{
		putRequest, putRequest, deleteRequest, deleteVersionRequest, expireRequest, retainRequest, holdRequest,
		releaseHoldRequest, listRequest, pullRequest, purgeCurrentRequest, purgeHistoryRequest,
	}},
	{
		setup: []requestKind{putRequest, putRequest, deleteVersionRequest, putRequest},
		mix:   []requestKind{deleteVersionRequest, purgeHistoryRequest, listRequest, pullRequest},
	},
	{
		setup: []requestKind{putRequest, retainRequest},
		mix:   []requestKind{deleteVersionRequest, listRequest},
	},
	{
		setup: []requestKind{putRequest, putRequest, putRequest, deleteRequest},
		mix:   []requestKind{deleteVersionRequest, expireRequest, holdRequest, purgeCurrentRequest, purgeHistoryRequest, listRequest},
	},
}

package bench

import "errors"

// errNoCandidate reports that an operation sent nothing because no key is in the state that it needs, such as a
// delete before any put. The worker performs putOperation instead, which creates such keys.
var errNoCandidate = errors.New("no key is available for the operation")

// operation is one kind of verified request, or for multipart a sequence of them.
type operation struct {
	name         string
	needsPrefill bool
	perform      func(*worker) error
}

var (
	getOperation = &operation{"get", true, (*worker).getPopularObject}
	putOperation = &operation{"put", false, (*worker).putNewObject}
)

var operations = []*operation{
	getOperation,
	{"range", true, (*worker).getPopularRange},
	{"head", true, (*worker).headPopularObject},
	{"not-found", false, (*worker).getAbsentObject},
	{"get-new", false, (*worker).getCreatedObject},
	putOperation,
	{"put-if-absent", false, (*worker).putNewObjectIfAbsent},
	{"overwrite", true, (*worker).overwritePopularObject},
	{"delete", false, (*worker).deleteCreatedObject},
	{"delete-objects", false, (*worker).deleteCreatedBatch},
	{"copy", true, (*worker).copyPopularObject},
	{"multipart", false, (*worker).uploadMultipartObject},
	{"list", true, func(worker *worker) error { return worker.listKeys(1000) }},
	{"list-one", true, func(worker *worker) error { return worker.listKeys(1) }},
	{"list-delimiter", true, (*worker).listRows},
}

func getOperationNames() []string {
	names := make([]string, len(operations))
	for index, operation := range operations {
		names[index] = operation.name
	}
	return names
}

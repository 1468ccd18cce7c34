package discovery

import (
	"reflect"
	"testing"
	"time"

	"lirra.example/lirra/internal/placement"
	"lirra.example/lirra/internal/wire"
)

func FuzzParseAssignment(f *testing.F) {
	assignment := AssignmentRequest{Preference: placement.RequireRegion(3), ProtocolVersion: 2, Avoided: []wire.GatewayID{4, 5}, NeedsLandmarks: true, IsArriving: true}
	f.Add(LookupRequest{AssignmentRequest: assignment}.Append(nil))
	f.Add(AppendBatch(AppendBatch(nil, 0, nil), 0, nil))
	f.Add(AppendDelay(AppendBatch(AppendBatch(nil, 0, nil), 0, nil), time.Second))
	f.Fuzz(func(t *testing.T, data []byte) {
		if request, err := ParseLookupRequest(data); err == nil {
			if again, err := ParseLookupRequest(request.Append(nil)); err != nil || !reflect.DeepEqual(again, request) {
				t.Errorf("%+v became %+v, with error %v", request, again, err)
			}
		}
		if response, _ := ParseLookupResponse(data); len(response.Landmarks) > placement.MaxRegionCount || len(response.Candidates) > MaxCandidateCount {
			t.Errorf("the response has %d landmark sections and %d candidates", len(response.Landmarks), len(response.Candidates))
		} else if response.StartDelay > placement.MaxArrivalDelay {
			t.Errorf("the start delay is %v", response.StartDelay)
		}
	})
}

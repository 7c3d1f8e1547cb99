package disclosure

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"

	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/testbed/require"
	"tolvera.example/oncopool/internal/testbed/synth"
)

func listDenseCourses(patientCount, month int) []cohort.Course {
	return require.Value(synth.NewNetwork(synth.Options{SiteCount: 1, RegionCount: 1, Seed: 1, MaxCaseCount: patientCount, HasDensePanel: true})).Sites[0].ListCourses(month)
}

func listRetiredReleases(t *testing.T, v *Version) (retired []retiredRelease) {
	t.Helper()
	require.NoError(t, require.Value(v.loadBuildState()).readRetired(func(r *retiredRelease) { retired = append(retired, *r) }))
	return retired
}

func TestHistoryInScratchFilesGivesTheSameVersion(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	var resident, paged *Version
	for month := range 2 {
		input := BuildInput{Number: uint64(month + 1), Courses: listDenseCourses(400, 6*month), Previous: resident, Definition: testDefinition, Key: testKey}
		resident = require.Value(Build(input))
		input.Previous, input.ScratchDirectory, input.residentBytes = paged, directory, 1<<16
		paged = require.Value(require.Value(Build(input)).MoveToFile(filepath.Join(t.TempDir(), "evidence")))
		require.Equal(t, string(paged.ComputeReleasesDigest([16]byte{})), string(resident.ComputeReleasesDigest([16]byte{})))
	}
	if retired := listRetiredReleases(t, resident); len(retired) < 300 || !slices.Equal(retired, listRetiredReleases(t, paged)) {
		t.Errorf("the %d retired releases are too few, or differ", len(retired))
	}
	require.Equal(t, len(require.Value(os.ReadDir(directory))), 0)
}

func TestFailedScratchFileFailsTheBuild(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(file, nil, 0o600))
	input := BuildInput{Number: 1, Courses: listDenseCourses(200, 0), Definition: testDefinition, Key: testKey, ScratchDirectory: filepath.Join(file, "directory")}
	for _, previous := range []*Version{nil, require.Value(Build(input))} {
		input.Number, input.Previous, input.residentBytes = 2, previous, 1<<12
		if _, err := Build(input); err == nil {
			t.Error("a build without its scratch directory returned no error")
		}
	}
}

func TestScratchFileIsEncryptedAndAuthenticated(t *testing.T) {
	secret := [16]byte([]byte("patient's sketch"))
	const elementsPerPage = maxPageBytes / 16
	list := newPagedList[[16]byte](pagingOptions{directory: t.TempDir()})
	defer list.closeFile()
	for range 3 * elementsPerPage {
		list.addElement(&secret)
	}
	content := make([]byte, 2*elementsPerPage*len(secret))
	require.Value(list.file.file.ReadAt(content, 0))
	require.Equal(t, bytes.Contains(content, secret[:]), false)
	require.Value(list.file.file.WriteAt([]byte{^content[100]}, 100))
	readElement := func(index uint32) (element [16]byte, err error) {
		defer catchScratchError(&err)
		return *list.getElement(index), nil
	}
	require.Equal(t, require.Value(readElement(elementsPerPage)), secret)
	if _, err := readElement(0); err == nil {
		t.Error("a damaged page was read without an error")
	}
}

// The earlier history took about 230 bytes for each release, and a dense panel gives 200,000 patients 46 million.
func TestHistoryKeepsFewBytesOfAReleaseInMemory(t *testing.T) {
	const setCount, endpointCount, maxBytesPerRelease = 100_000, 3, 30
	random, heapBefore := rand.New(rand.NewPCG(1, 2)), measureHeap()
	h := newHistory(200_000, nil, false, pagingOptions{t.TempDir(), 1 << 20})
	defer h.freeResources()
	for range setCount {
		rows := make([]cohort.Row, 3+random.IntN(20))
		for index := range rows {
			rows[index].Patient = uint32(8000*index + random.IntN(8000))
		}
		for endpoint := range uint8(endpointCount) {
			s := newSketch(rows, endpoint, 0)
			s.CourseHash = random.Uint64()
			h.addRetired(&s, &moments{})
		}
	}
	if bytesPerRelease := (measureHeap() - heapBefore) / (setCount * endpointCount); bytesPerRelease > maxBytesPerRelease {
		t.Errorf("a release takes %.0f bytes, expected at most %d", bytesPerRelease, maxBytesPerRelease)
	}
	runtime.KeepAlive(h)
}

// With a dense panel, 200,000 patients exceed the target of 4 GB by over half of a version's 1.15 GB. That size takes
// 20 minutes, so this test measures the cause: a version shares no memory with its predecessor, however few decisions differ.
func TestKnownIssueWithdrawalDoublesTheMemoryOfDenseEvidence(t *testing.T) {
	courses, directory := listDenseCourses(1500, 0), t.TempDir()
	input := BuildInput{Number: 1, Courses: courses, Definition: testDefinition, Key: testKey}
	require.NoError(t, require.Value(Build(input)).WriteFile(filepath.Join(directory, "1")))
	heapBefore := measureHeap()
	served := require.Value(Open(filepath.Join(directory, "1"), testKey))
	servedBytes := measureHeap() - heapBefore
	input.Number, input.Previous, input.Withdrawn = 2, served, []uint64{GetPseudonym(testKey, courses[0].PatientID)}
	rebuilt := require.Value(require.Value(Rebuild(input)).MoveToFile(filepath.Join(directory, "2")))
	addedBytes := measureHeap() - heapBefore - servedBytes
	runtime.KeepAlive(input)
	require.Equal(t, rebuilt.PatientCount(), served.PatientCount()-1)
	t.Logf("the served version takes %.0f bytes, and the withdrawal of one patient adds %.0f", servedBytes, addedBytes)
	require.KnownIssue(t, addedBytes < servedBytes/2, true, false)
}

func TestPackedTableEqualsAMapThroughMergesAndItsFile(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for _, recordCount := range []int{0, 1, 300, 60_000} {
		var builder packedBuilder
		var snapshot packedTable
		expected, hashes := map[uint64][]byte{}, []uint64{0, ^uint64(0)}
		for index := range recordCount {
			hashes = append(hashes, random.Uint64())
			hash, record := hashes[index], binary.AppendUvarint(nil, uint64(index))[:random.IntN(2)]
			if index%100 == 99 { // a replaced record, with a length of two bytes
				hash, record = hashes[random.IntN(index)], make([]byte, 200)
			}
			builder.addRecord(hash, record)
			if expected[hash] = record; index == recordCount/3 {
				snapshot = builder.buildTable()
			} else if index%20_000 == 10_000 {
				builder.mergeRecent()
			}
		}
		require.Equal(t, len(maps.Collect(snapshot.listRecords)), snapshot.recordCount)
		table := builder.buildTable()
		stored := &storedVersion{exceptions: table, sections: table}
		var stream bytes.Buffer
		require.NoError(t, encodeValues(&stream, stored, buildState{source: &cohort.Source{}, isArchived: true}))
		var plain, packed storedVersion // Earlier releases read the file with package gob.
		require.NoError(t, gob.NewDecoder(bytes.NewReader(stream.Bytes())).Decode(&plain))
		require.Value(packed.decodeFrom(&stream))
		require.Equal(t, len(plain.Sections.Hashes), len(expected))
		require.Equal(t, maps.EqualFunc(maps.Collect(packed.exceptions.listRecords), expected, bytes.Equal), true)
		for _, hash := range hashes {
			expectedRecord, isExpected := expected[hash]
			for _, findRecord := range []func(uint64) ([]byte, bool){builder.findRecord, plain.Exceptions.findRecord, packed.exceptions.findRecord} {
				if record, isFound := findRecord(hash); isFound != isExpected || !bytes.Equal(record, expectedRecord) {
					t.Fatalf("of %d records, hash %x has %v (%t), expected %v (%t)", recordCount, hash, record, isFound, expectedRecord, isExpected)
				}
			}
		}
	}
}

func TestOnlyTheNextTaskExceedsTheLimitOfPendingBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, done := newBatchLimiter(), make(chan int, 3)
		for range 2 * maxPendingBatchCount {
			limiter.addBatch(0)
		}
		for _, taskIndex := range []int{1, 2, 3} {
			go func() {
				limiter.addBatch(taskIndex)
				done <- taskIndex
			}()
		}
		synctest.Wait()
		require.Equal(t, len(done), 0)
		limiter.consumeTask(1, func() bool { return true })
		synctest.Wait()
		require.Equal(t, <-done, 1)
		require.Equal(t, len(done), 0)
		limiter.consumeTask(1, func() bool { return false })
		synctest.Wait()
		require.Equal(t, len(done), 2)
	})
}

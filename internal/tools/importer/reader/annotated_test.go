package reader

import (
	"testing"
)

func TestResultTagStatesNoOtherRole(t *testing.T) {
	const pivoted = ",result,table,_time,_measurement,turbine,power\n,top,0,2024-01-31T10:00:00Z,m,t1,1.5\n"
	const regrouped = "#group,false,false,false,false,true,true,false\n#datatype,string,long,dateTime:RFC3339,double,string,string,string\n" +
		",result,table,_time,_value,_field,_measurement,turbine\n,top,0,2024-01-31T10:00:00Z,1.5,power,m,t1\n"
	onlyResult := Options{Tags: []string{"result"}}
	checkLayoutCases(t, []layoutCase{
		{name: "pivoted", content: pivoted, options: onlyResult, expected: `whether column "turbine" is a tag`},
		{name: "regrouped", content: regrouped, options: onlyResult, expected: `give --tags ",result"`},
		{name: "a tag", content: regrouped, options: Options{Tags: []string{"result", "turbine"}}, expected: "result=top,turbine=t1} power=1.5"},
		{name: "a field", content: regrouped, options: Options{Tags: []string{"", "result"}}, expected: "result=top} power=1.5"},
	})
}

func TestIntervalInAnnotatedCSVIsNotTakenForAnOffset(t *testing.T) {
	const table = "\nm,turbine,power,time\nscada,t1,1.5,2024-01-31T10:00-11:00\n"
	checkLayoutCases(t, []layoutCase{{name: "no layout", content: "#datatype measurement,tag,double,dateTime" + table, expected: "may be an interval"}})
	requireRows(t, "#datatype measurement,tag,double,dateTime:2006-01-02T15:04Z07:00"+table, Options{}, "{_measurement=scada,turbine=t1} power=1.5 2024-01-31T21:00:00Z")
}

func TestAnnotationsAreFollowed(t *testing.T) {
	const (
		fluxHeader = ",result,table,_time,_value,_field,_measurement,turbine,x\n"
		fluxGroups = "#group,false,false,false,false,true,true,true,false\n#datatype,string,long,dateTime:RFC3339,double,string,string,string,"
		fluxRow    = ",,0,2024-01-31T10:00:00Z,1,power,m,t1,"
	)
	checkLayoutCases(t, []layoutCase{
		{name: "a mapped number", content: fluxGroups + "double\n" + fluxHeader + fluxRow + "1.5\n", expected: "{turbine=t1} power=1,power_x=1.5"},
		{name: "a mapped string", content: fluxGroups + "string\n" + fluxHeader + fluxRow + "a\n", expected: "list all tags in --tags"},
		{name: "a change within a table", content: fluxHeader + fluxRow + "1\n" + fluxRow + "2\n", expected: "list all tags in --tags"},
		{name: "two results", content: fluxHeader + ",min,0,2024-01-31T10:00:00Z,1,p,m,t,a\n,max,1,2024-01-31T10:00:00Z,2,p,m,t,a\n", expected: `list "result" in --tags`},
		{name: "declared table and result", content: "#datatype measurement,tag,string,dateTime\nm,table,result,time\nm,a,pass,2024-01-31T10:00:00Z\n", expected: `{table=a} result="pass"`},
		{name: "NaN", content: "#datatype measurement,double,double,dateTime\nm,a,b,time\nm,NaN,1,2024-01-31T10:00:00Z\n", expected: "{} b=1 "},
		{name: "nanoseconds", content: "#datatype measurement,double,dateTime\nm,a,time\nm,1,1706659200000000000\n", expected: "2024-01-31T00:00:00Z"},
		{name: "seconds", content: "#datatype measurement,double,dateTime:number\nm,a,time\nm,1,1706659200\n", expected: "give --precision s"},
		{name: "a layout", content: "#datatype measurement,double,dateTime:02.01.2006\nm,a,time\nm,1,01.02.2024\n", options: Options{TimeZone: "UTC"}, expected: "2024-02-01T00:00:00Z"},
	})
}

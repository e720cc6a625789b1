package row

// CountNames returns the number of fields of a named row.
func (r Row) CountNames() (count int) {
	for _, names := r.Names(); len(names) > 0; count++ {
		_, names = NextName(names)
	}
	return count
}

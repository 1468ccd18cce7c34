package cmdline

// RejectSetting returns err, and unless that is nil makes the program end with the exit status of a usage error.
func (p *Program) RejectSetting(err error) error {
	p.isConfigured = p.isConfigured && err == nil
	return err
}

package backup

const MaxImageRead = maxImageRead

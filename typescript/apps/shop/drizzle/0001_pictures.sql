ALTER TABLE `items` ADD `picture` blob;
